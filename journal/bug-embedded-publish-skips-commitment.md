# An embedding program could publish a body that contradicts its header

**Found by** an independent test of the clients, by reading.

**Symptom.** `Relay::publish_block` saved the block and reported it as held, although its body did not match the commitment, or
its `block_id` was not the header's hash. An embedder that imports a damaged export could cause that.

**Cause.** Only the HTTP handler compared the body with the header. The signature check covers `block_id`, which the caller supplies.

**Fix.** `Relay::publish_block` makes both checks, for the HTTP handler too.

**Cost.** One more hash of the header and of the chunk roots for each publish call.

**Test.** `RelayTest.RefusesToPublishABlockWhosePartsDisagree`.

# The example ledger had an unexecuted proposal signed with a second key

- **Found by:** an independent test of the tools.
- **Symptom:** Two blocks at one height, if the ledger was killed between publishing and executing a block, and the relay
  was then wiped and given another `producer_key`.
- **Cause:** The stored proposal named no key, and the relay signed it with its current one.
- **Fix:** The status reports the relay's `producer_key`, and a publish request may require it. The ledger stores the key
  before the first request, and clears it only if that request was refused, as after a revocation.
- **Rejected:** Storing the publish response would miss a kill during the request, and waiting for readiness would miss an
  unreachable peer. Comparing only the status would miss a restart of the relay between the two requests.
- **Cost:** One status field, one optional parameter, and one more commit of the ledger for each own block. If the key is
  replaced after an interrupted request and no node has the block, production waits for the operator (docs/clients.md).
  A proposal that a ledger or relay of version 0.4.0 published has no stored key.
- **Test:** `test_replaced_key_does_not_sign_an_unexecuted_proposal` and
  `test_replaced_key_signs_a_proposal_whose_only_request_was_refused`.

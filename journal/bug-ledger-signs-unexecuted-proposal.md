# The example ledger has an unexecuted proposal signed with a second key (open)

- **Found by:** an independent test of the tools.
- **Symptom:** Two blocks at one height, if the ledger is killed between publishing and executing a block, and the relay
  is then wiped and given another `producer_key`.
- **Cause:** The stored proposal names no key, and the relay signs it with its current one.
- **Fix:** None. The API must report the relay's producer key, or take the expected one. Storing the publish response
  would miss a kill during the request, and waiting for readiness would miss an unreachable peer.
- **Test:** `test_replaced_key_does_not_sign_an_unexecuted_proposal`, an expected failure.

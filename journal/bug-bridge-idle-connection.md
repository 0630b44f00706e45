# A repair after an idle period logged `cannot repair`

- **Found by:** an independent test of the tools.
- **Symptom:** `cannot repair ... Broken pipe`, and a repair 6 s later.
- **Cause:** The node closes an RPC connection after 30 idle seconds, and the next call used it.
- **Fix:** `RpcClient` reconnects if its socket is readable before a call.
- **Cost:** One system call per request. A close during the call still fails it, and the bridge retries.
- **Test:** `test_call_succeeds_after_the_node_has_closed_an_idle_connection`.

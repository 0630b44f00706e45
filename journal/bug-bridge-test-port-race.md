# A bridge test failed when a relay took litecoind's port

- **Found by:** A run of the system tests on 32 cores.
- **Symptom:** `test_six_unlinked_nodes_stay_on_one_chain` timed out. One litecoind had logged "Binding RPC on address 127.0.0.1 port 18843 failed", and the next relay listened there.
- **Cause:** The test chose a free port and released it before litecoind had bound it.
- **Fix:** The test keeps the port bound, without listening, for the site's lifetime. No assertion or timeout changed.
- **Check:** Of 60,000 binds to port 0, 13 got the released port, and none the reserved one.

# The bridge accepted a wrong extension block that its node does not return (partly open)

- **Found by:** a reading of the bridge's code; the tests below reproduced it.
- **Symptom:** Beside a pruned Litecoin node, or `-rpcserialversion` below 2, a copy of a known block with a wrong
  extension block became the head. Other bridges reject that copy and its descendants.
- **Cause:** The extension block was compared with the bytes from `getblock`, which then lack it.
- **Fix:** With `-rpcserialversion`, the bridge compares the header and the inputs with the decoded block. The
  node's `decoderawtransaction` computes the IDs of the copy's outputs and kernels. For a pruned block, the
  bridge requires the extension block's header from `getblockheader`.
- **Open:** The body of a pruned block's extension. The header's output root covers all outputs since the
  activation, so a check needs the earlier state of that tree, which no RPC returns. Signatures do not suffice,
  because an output's sender can sign another. The node validates again only a child of its best block.
  Deferring such copies would bring back `bug-bridge-pruned-node.md`.
- **Cost:** Two more calls for each block beside `-rpcserialversion`. The decoded block omits an input's feature
  bits and extra data, so a copy with a non-standard input is deferred until that option is removed.
- **Test:** `tests/system/test_bitcoin_bridge_extension.py`, where a client class gives the pruned node's answer.
  `test_pruned_node_detects_a_wrong_body_of_an_extension_block` is expected to fail.

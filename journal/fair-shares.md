# Fair shares of the uplink

## Problem

Control messages had strict priority. A peer that repeated a cheap request received a producer's whole uplink, and its blocks
never left. Urgent datagrams and acknowledgements can be provoked in the same way.

## Options

Only the last was built; the others were rejected by reasoning.

- **A limit per request type** must be repeated for every new message, and one omission restores the fault.
- **Round robin per packet** would override the order in which the stream sends symbols.
- **One token bucket per link** must be deep enough for a block. A flood that starts with the block could spend all of it at
  top priority.
- **Two buckets per link:** a deep one for all bytes, and a shallow one for priority. Both fill at the link's part of its
  subnet's share.

Input is budgeted by counting short frames, not by measuring time. Measured time includes preemption, so an overloaded host
would discard the packets of correct peers, and the simulator would not be deterministic. The count ignores that some
messages cost more than others, and decryption happens before it.

## Results

Simulator, modelled fidelity, 200 nodes, scale 1, three seeds of five blocks: `scenarios/targets/flood.toml` takes 1.01 times
its reference at the median and 1.18 at worst. The fault-free effect of the shares alone was not measured.

## Path MTU

Congestion also drops many large packets in a row, so losses only start a series of single probes. The sender reports the
link as unusable after the peer has acknowledged the failure frame, because its owner then closes the link.

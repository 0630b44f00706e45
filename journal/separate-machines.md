# The main job on separate machines

**Question.** Do the gains that one host and the simulator show survive on 96 separate machines under operators' conditions, and which phase is then the longest?
One host cannot answer it: 96 nodes with 326 MB blocks need 200 GB and two busy cores each, and earlier gains shrank from 60% to 14 to 24% on separate machines.

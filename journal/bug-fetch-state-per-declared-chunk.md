# A fetch allocated state for every chunk that a header declared

**Found by** a review of the memory reservations. A header alone made its fetch allocate 40 bytes for each of up to 8,192 chunks.

**Cause.** The claims of the requests were a vector indexed by chunk.

**Fix.** They are a map of the requested chunks. Two bits per chunk remain, and one per source.

**Cost.** A map lookup per request, not measured. **Test.** `FetchOfTheLargestBlockTakesOnlyBitsPerChunk`.

# N391: the audit can miss a slot's last datagrams (fixed)

- **Found by** one run of the audit, in which a datagram was counted a slot earlier than by the kernel ([T6](t6-audit-does-not-pass.md)).
- **Cause:** the audit took a read of `OutDatagrams` from up to 0.5 ms before a boundary as the count at the boundary, and controllers send until 0.1 ms before it.
  That gives exactly this symptom. The run's record is not kept and the failure did not recur, so that this was its cause is an inference.
- **Fix:** a packet socket counts each datagram by the time that the kernel takes inside the send. A drop from its ring fails the run. Boundaries with traffic, which the audit had skipped, are now compared too.
- **Cost:** a ring of 32 MB.
- **Test:** `TestKernelSamplesSeparateDatagramsExactlyAtTheSlotBoundary`. In one small audit with both methods, they agreed between all 1,504 samples of the counter, and the controllers' counts passed all 1,700 comparisons with the capture.

A second read after the boundary would also be exact. But it would discard the boundaries at which offers are sent.

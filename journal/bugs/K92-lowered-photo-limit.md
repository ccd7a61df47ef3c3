# K92: A lower `--max-photo-size` made stored photos unreadable

**Found by** three independent testers (models).

**Symptom.** An idle cluster answered `overloaded` for a photo of 200 MiB.

**Cause.** The memory limit follows the flag, so the buffers of such a read could never fit.

**Fix.** One reservation of each pool may far exceed a share, and is charged for one share. Letting it take the real size would have locked ordinary reads out. So such photos are read one at a time on each server, and each of their buffers can exceed the memory limit by up to 192 MiB.

**Test.** `admission.TestPhotoOfAnEarlierSizeLimitFitsAndLocksOutNoOther` fails without the fix. The testers' scripts pass.

# The test of a power loss mounted its stopped file system again

**Found by** a whole test run.

**Symptom.** In `test_minio_power_loss.py`, the restarted MinIO ended with "drive is faulty".

**Cause.** The test shuts an ext4 image down, unmounts it and mounts it again. Another test had created a mount namespace meanwhile, whose copy of the mount kept the file system alive: the kernel logged the unmounting
only 5 s later. `mount -o loop` then reused the loop device of the same file, and with it the stopped file system. A namespace that the test creates at that point reproduces the failure.

**Fix.** The test mounts a copy of the image, and passes beside that namespace. Its steps and assertions are otherwise unchanged.

# A manifest that was lost before its adoption stopped all writes

**Found by** an independent tester (a model) of the core.

**Symptom.** The primary stayed at checkpoint 2 of 17 and refused every write, although a later full catalog was intact.

**Cause.** Nodes read the full catalog only once the root no longer retained the manifest, which takes 32 checkpoints. The primary's overlay filled first, and then no checkpoint followed.

**Fix.** A node whose manifests stay unreadable until its warming deadline adopts from a later full catalog. A primary that has not adopted its own checkpoint within 25 s writes such a catalog, and stops retaining the earlier manifests.

**Cost.** A long outage can cause one needless full catalog, or one adoption without warming.

**Tests.** `LostManifestAdoptionTest`.

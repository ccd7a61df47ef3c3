# K184: A salvage of a retired volume released its files before the photos were stored

**Found by** reading the code (a model), and reproduced by an independent tester of salvage (a model). Servers return after `retire`, and `salvage` is repeated. Their files were erased at once, before `put`, so the output directory had the only copy.

**Cause.** The volume was retired already, so the new salvage records were all that the drop lacked.

**Fix.** Such a salvage marks the volume's record. The leader treats the volume as salvaged until the next `retire`, which makes the same checks as the first. `status` lists it meanwhile.

**Cost.** A repeated salvage needs its own `retire`, which the manual's script runs. Volume records have the optional key 9. [K310](K310-lost-log-releases-salvaged-files.md) covers masters that lose their log between the two commands.

**Test.** `wholecluster.TestScenarios/salvage-after-a-retirement` fails without the fix.

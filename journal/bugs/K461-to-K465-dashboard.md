# K461 to K465: the dashboard misled during faults

**Found by** an independent tester (a model) in a browser. The tests are in `dashboard/browserfaults_test.go` and `scheduler/progress_test.go`.

| Bug | How it showed | Fix |
| --- | --- | --- |
| K461 | A blocked drain showed "about 1 s" for 85 s, and then vanished like a finished one | The estimate ends once its time passes without progress, and the reason of a waiting volume replaces it. A failure stays listed for an hour. The events name the server |
| K462 | The page stayed green for 12 s while its master hung | It is stale once its data is 5 s old, whatever the request's timeout |
| K463 | One failed read flattened the latency chart, and each refresh dropped the hover reading | The axis is logarithmic, and the pointer's position outlasts the plot |
| K464 | Locate confirmed the previous ID under a new one, refused a line of `put`, and marked a shard of an unsealed volume | A change of the input ends the search. The first word is the ID. Only a sealed volume has a mark |
| K465 | "Repair starts by" counted down without a spare server, the banner took empty volumes for unreadable photos, and an open volume closed when it changed page | The status says that no target exists, and counts the empty volumes. The page fetches the open volume by its ID |

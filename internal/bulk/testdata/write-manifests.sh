#!/bin/bash
# Usage: write-manifests.sh PROGRAM OUTPUT.tar.gz
# Writes manifests with a released PROGRAM. BELLSTORE_ENDPOINTS must name an empty cluster.
# Each NAME.out is the output of the last run on NAME.tsv, and store/ has the photos.
set -euo pipefail
program=$(realpath "$1") output=$(realpath "$2") root=/tmp/bellstore-manifests source=http://127.0.0.1:16990
mkdir "$root"
cd "$root"
mkdir -p photos/old outside lists source
python3 -m http.server --bind 127.0.0.1 --directory source 16990 > /dev/null 2>&1 &
trap 'kill $!; rm -rf "$root"' EXIT

for name in a.jpg 'b c.jpg' $'tab\t' '"quoted"' 日本.png old/1 old/2; do printf %s "$name" > "photos/$name"; done
for path in photos/twin 'photos/twin ' photos/old/twin outside/absolute; do printf twin > "$path"; done
for manifest in beside lists/below; do "$program" put --manifest $manifest.tsv photos > /dev/null; done
mv photos/old photos/new
printf changed > photos/a.jpg
for manifest in beside lists/below; do "$program" put --manifest $manifest.tsv photos "$root/outside" > $manifest.out; done

index=0
for key in 3,01637037d6 '"cover "' '"12"" vinyl"' '"scans\tree"' '"C:\Photos"' é last; do
  printf 'photo %d' $((++index)) > "source/$index"
  printf '%s\t%s/%d?size=9&token=first\n' "$key" "$source" "$index"
done > urls.txt
until curl -fs "$source/1" > /dev/null; do sleep 0.1; done
"$program" put --concurrency 1 --manifest keys.tsv --from-urls urls.txt > keys.out
# The input of this manifest has no final line end.
head -c -1 urls.txt | "$program" put --concurrency 1 --manifest input-unterminated.tsv --from-urls - > input-unterminated.out
# This manifest loses its final line end, and a run without the last key follows.
"$program" put --concurrency 1 --manifest unterminated.tsv --from-urls urls.txt > unterminated.out
truncate -s -1 unterminated.tsv
if [ -e unterminated.tsv.state ]; then head -1 urls.txt | "$program" put --manifest unterminated.tsv --from-urls - > /dev/null; fi

"$program" list | "$program" get --output-directory store - > /dev/null
tar --owner 0 --group 0 --numeric-owner -czf "$output" .

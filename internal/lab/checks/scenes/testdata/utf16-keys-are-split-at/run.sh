#!/usr/bin/env bash
# `range spread --keys` takes a file in UTF-16, and splits at garbage.
# CONTROL=1 saves the same lines in UTF-8, with its byte order mark and the same line ends.
. "$(dirname "$0")/../lib.sh"
cluster 1 3
keys=(sale/books sale/games sale/music sale/toys)
if control; then printf '\xef\xbb\xbf'; printf '%s\r\n' "${keys[@]}"
else printf '\xff\xfe'; printf '%s\r\n' "${keys[@]}" | iconv -t UTF-16LE; fi >keys.txt
timeout 60 meridian range spread --keys keys.txt --no-wait
case $? in 0) ;; 2) fine "the file is refused" ;; *) broken "the spread has failed" ;; esac
sleep 2
meridian range list | cut -c1-110
used=$(for key in "${keys[@]}"; do meridian range show --key $key --json | jq .id; done | sort -u | wc -l)
((used == 4)) || fault "the command succeeded, and the four keys lie in $used range"
fine "each key begins a range"

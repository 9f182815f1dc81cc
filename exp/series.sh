#!/usr/bin/env bash
# Throwaway: each call runs the next experiment of the series.
index=$(cat /tmp/series-index 2>/dev/null || echo 0); echo $((index + 1)) > /tmp/series-index
small="/var/tmp/f --no-read-back --store-gib 6 --working-set 3G --warmup 12"
summarize() { grep 'n=\|fleet:' | sed 's/.*fleet: //' | cut -c1-230; }
sample() { awk '/fleet:/ {sub(/.*fleet: /, ""); print substr($0, 1, 260)} /^[0-9]+ (warm|meas)/ && $1 % 5 == 0 {print $1, $5, $7, $9, $11, $17}'; }
case $index in
0) exp/run.py "" ";9=1;9=2;11=40;10=700;8=1;8=1,9=1;8=1,9=2;8=1,11=40;8=1,11=100;8=1,10=400;8=1,10=550" $small --duration 96 | summarize ;;
1) exp/run.py "" ";8=1;8=1,11=40" $small --duration 24 --set shard_group_count=2 --set data_shard_count=4 | summarize ;;
2) exp/run.py "" ";8=1;8=1,11=40" $small --duration 24 --set shard_group_count=3 --set data_shard_count=6 | summarize ;;
3) exp/run.py "" "" /var/tmp/f --no-read-back --rate 75000 --warmup 40 --duration 50 | sample ;;
4) exp/run.py "" "" /var/tmp/f --no-read-back --duration 40 | sample ;;
5) exp/run.py "" "" /var/tmp/f --no-read-back --duration 40 --set target.cache_size=1G | sample ;;
esac

#!/bin/bash
n=$(cat /tmp/step 2>/dev/null || echo 0); echo $((n+1)) > /tmp/step
mkdir -p /var/tmp/exp; [ $n = 0 ] && sed 's|/work/exp/|/var/tmp/exp/|' exp/pattern.cpp | g++ -x c++ -O2 -std=c++20 - -o /var/tmp/exp/pattern -luring -pthread
cd /var/tmp/exp
rate() { p=$(awk '{print $7}' /sys/block/vda/stat); while kill -0 $1 2>/dev/null; do sleep 2; c=$(awk '{print $7}' /sys/block/vda/stat); printf "%d " $(((c-p)/3906)); p=$c; done; echo; }
w() { echo "fio $*"; fio --direct=1 --rw=write --bs=1M "$@" --name=a --filename=f0 --name=b --filename=f1 >/dev/null & rate $!; }
case $n in
0) sync; sleep 20; w --size=16G; sleep 45; w --size=16G --time_based --runtime=40;;
1) for s in 512M 1G 2G 4G 8G; do w --size=$s --time_based --runtime=24 --rate=600m; done;;
2) sleep 30; ./pattern ring=3072 s=80 mode=1 cold=0 read=0 fill=112 live=.4 & rate $!;;
3) sleep 30; ./pattern ring=3072 s=80 mode=1 cold=200 read=115 readkb=64 & rate $!;;
4) sleep 30; ./pattern ring=1024 s=80 mode=1 cold=0 read=0 fill=165 live=.3 & rate $!;;
5) sleep 30; for r in 1 2 3; do for l in 1 3; do ./pattern size=3072 ring=1024 s=3 logs=$l mode=1 cold=0 read=0 fill=112 live=.4;  ./pattern size=3072 ring=1024 s=3 rate=10500 logs=$l mode=1 cold=0 read=0 fill=56 live=.4; done; done | sort;;
esac

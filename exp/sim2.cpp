// usage: sim2 WORKING_GIB YOUNG_FRACTION MIN_RUN(0: no filling) MIN_YIELD STREAMS [USABLE]
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <deque>
#include <numeric>
#include <random>
#include <vector>
using namespace std;
constexpr uint32_t S=1024,F=~0u; uint32_t N; vector<uint32_t> own,loc,live,closed,freeS,wt,age; vector<char> st,cached;
deque<uint32_t> young,dest[4]; uint32_t now,minrun,minyield,streams,limit,destseg[4]={F,F,F,F},lastloc[4],scan; double copies,reqs,logn,reads,rreqs,oldcopies,filled;
double score(uint32_t s){double d=S-live[s],a=1.0+now-closed[s];return d*sqrt(a)/(live[s]+1e-9);}
int best(){int b=-1;double bs=-1;for(uint32_t s=0;s<N;s++)if(st[s]==3){double x=score(s);if(x>bs)bs=x,b=s;}return b;}
void runs(uint32_t b,uint32_t mr,deque<uint32_t>&d){for(uint32_t o=0;o<S;){uint32_t e=o;while(e<S&&own[b*S+e]==F)e++; if(e-o>=mr)for(uint32_t i=o;i<e;i++)d.push_back(b*S+i); o=e+1;}}
void refill(int k){auto&d=dest[k]; if(!d.empty())return; if(destseg[k]!=F)st[destseg[k]]=3,closed[destseg[k]]=now;
 int b=-1;
 if(k==0&&minrun&&freeS.size()<=12){b=best();if(b>=0){runs(b,minrun,d);if(d.size()<minyield)d.clear(),b=-1;filled+=d.size();}}
 if(b<0){b=freeS.back();freeS.pop_back();runs(b,1,d);}
 destseg[k]=b;st[b]=1;}
void evac(uint32_t s,bool old){st[s]=1;int p=-100;for(int o=0;o<S;o++){uint32_t b=own[s*S+o];if(b==F)continue;int k=streams==1?0:old?1:streams==3&&age[b]>105000*25?2:0;refill(k);uint32_t l=dest[k].front();dest[k].pop_front();own[s*S+o]=F;own[l]=b;loc[b]=l;live[l/S]++;copies++;oldcopies+=old;reqs+=l!=lastloc[k]+1||l%64==0;lastloc[k]=l;
 if(old){reads+=o-p<=8?o-p:1;rreqs+=o-p>8||o/64!=p/64;p=o;}}live[s]=0;st[s]=0;freeS.push_back(s);}
int cur=-1;uint32_t off=S;
void put(uint32_t b){ if(off==S){ if(cur>=0){st[cur]=2;closed[cur]=now;young.push_back(cur);}
  while(young.size()>limit){uint32_t s=young.front();young.pop_front(); if(live[s]<=0.55*S)evac(s,0);else st[s]=3;}
  while(freeS.size()<8)evac(best(),1);
  cur=freeS.back();freeS.pop_back();st[cur]=1;off=0;}
 uint32_t l=cur*S+off++; if(b==F)return; logn++; age[b]=now-wt[b];wt[b]=now; if(loc[b]!=F)own[loc[b]]=F,live[loc[b]/S]--; own[l]=b;loc[b]=l;live[cur]++;}
int main(int c,char**v){uint32_t bpd=atof(v[1])*262144/2400;double f=atof(v[2]);minrun=atoi(v[3]);minyield=atoi(v[4]);streams=atoi(v[5]);N=c>6?atoi(v[6]):3720;
 own.assign(N*S,F);loc.assign(2400*bpd+64,F);wt.resize(loc.size());age=wt;live.resize(N);closed.resize(N);st.resize(N);for(uint32_t s=N;s--;)freeS.push_back(s);
 limit=f*(N+64-loc.size()/S); mt19937_64 r(1);vector<uint32_t>o(loc.size());iota(o.begin(),o.end(),0);for(uint32_t d=0;d<2400;d++)shuffle(o.begin()+d*bpd,o.begin()+(d+1)*bpd,r);for(auto b:o)put(b);
 vector<uint16_t> rk;for(uint32_t k=0;k<bpd;k++)rk.insert(rk.end(),lround(20000*pow(k+1,-0.9)),k);
 printf("%s GiB f=%.2f run>=%u yield %u streams %u:",v[1],f,minrun,minyield,streams);
 for(uint32_t e:{40,100,180,240}){copies=reqs=logn=oldcopies=reads=rreqs=filled=0;uint32_t t0=now;
  for(;now<e*105000;now+=5){bool sh=r()%100<3,bu=r()%100<40;uint32_t d=sh?2400:bu?r()%24:24+r()%2376;for(int i=0;i<5;i++)put(d*bpd+(sh?r()%64:rk[r()%rk.size()]));if(now%10==0)put(F);}
  if(e==100||e==240)printf(" | w %.3f (old %.3f fill %.2f) r %.3f req %.3f+%.3f us %.2f",copies/logn,oldcopies/logn,filled/logn,reads/logn,reqs/logn,rreqs/logn,(copies+reads+7*(reqs+rreqs))/logn);}
 puts("");}

// usage: sim WORKING_GIB YOUNG_FRACTION MIN_RUN SCORE(0 cost-benefit,1 greedy,2 age) [USABLE]
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <deque>
#include <numeric>
#include <random>
#include <vector>
using namespace std;
constexpr uint32_t S=1024,F=~0u; uint32_t N; vector<uint32_t> own,loc,live,closed,freeS; vector<char> st; //0 free 1 open 2 young 3 old
deque<uint32_t> young,dest; uint32_t now,minrun,limit,destseg=F,lastloc; int scoremode; double visits,copies,reqs,logn,reads,oldcopies;
double score(uint32_t s){double d=S-live[s],a=1.0+now-closed[s];return scoremode==0?d*sqrt(a)/(live[s]+1e-9):scoremode==1?d:d*a/(live[s]+1e-9);}
int best(){int b=-1;double bs=-1;for(uint32_t s=0;s<N;s++)if(st[s]==3){double x=score(s);if(x>bs)bs=x,b=s;}return b;}
void refill(){ while(dest.empty()){ if(destseg!=F)st[destseg]=3,closed[destseg]=now;
 int b=freeS.size()>8?-1:best(); uint32_t mr=minrun;
 if(b<0||(live[b]<S/4&&!freeS.empty())){b=freeS.back();freeS.pop_back();}
 destseg=b;st[b]=1;visits++;
 if(minrun>=10){vector<uint32_t>h(S+1);for(uint32_t o=0;o<S;){uint32_t e=o;while(e<S&&own[b*S+e]==F)e++;h[e-o]+=e-o;o=e+1;}uint32_t sum=0;for(mr=S;mr>1;mr--){sum+=h[mr];if(sum*100>=minrun*(S-live[b]))break;}}
 for(uint32_t o=0;o<S;){uint32_t e=o;while(e<S&&own[b*S+e]==F)e++; if(e-o>=mr)for(uint32_t i=o;i<e;i++)dest.push_back(b*S+i); o=e+1;}}}
void evac(uint32_t s,bool old){st[s]=1;for(uint32_t o=0;o<S;o++){uint32_t b=own[s*S+o];if(b==F)continue;refill();uint32_t l=dest.front();dest.pop_front();own[s*S+o]=F;own[l]=b;loc[b]=l;live[l/S]++;copies++;oldcopies+=old;reqs+=l!=lastloc+1||((uint64_t)copies%48==0);lastloc=l;}live[s]=0;st[s]=0;freeS.push_back(s);}
int cur=-1;uint32_t off=S;bool prefill=true;
void put(uint32_t b){ if(off==S){ if(cur>=0){st[cur]=2;closed[cur]=now;young.push_back(cur);}
  while(young.size()>limit){uint32_t s=young.front();young.pop_front(); if(live[s]<=0.5*S)evac(s,0);else st[s]=3;}
  while(freeS.size()<4){int b=best(); if(young.size()&&live[young.front()]<=live[b]){b=young.front();young.pop_front();evac(b,0);}else evac(b,1);}
  cur=freeS.back();freeS.pop_back();st[cur]=1;off=0;}
 uint32_t l=cur*S+off++; if(b==F)return; logn++; if(loc[b]!=F)own[loc[b]]=F,live[loc[b]/S]--; own[l]=b;loc[b]=l;live[cur]++;}
int main(int c,char**v){uint32_t bpd=atof(v[1])*262144/2400;double f=atof(v[2]);minrun=atoi(v[3]);scoremode=atoi(v[4]);N=c>5?atoi(v[5]):3720;
 own.assign(N*S,F);loc.assign(2400*bpd+64,F);live.resize(N);closed.resize(N);st.resize(N);for(uint32_t s=N;s--;)freeS.push_back(s);
 limit=f*(N+64-loc.size()/S); mt19937_64 r(1);vector<uint32_t>o(loc.size());iota(o.begin(),o.end(),0);for(uint32_t d=0;d<2400;d++)shuffle(o.begin()+d*bpd,o.begin()+(d+1)*bpd,r);for(auto b:o)put(b);
 vector<uint16_t> rk;for(uint32_t k=0;k<bpd;k++)rk.insert(rk.end(),lround(20000*pow(k+1,-0.9)),k);
 printf("%s GiB f=%.2f run>=%u score %d:",v[1],f,minrun,scoremode);
 for(uint32_t e:{40,100,200,300}){visits=copies=reqs=logn=oldcopies=0;uint32_t t0=now;
  for(;now<e*105000;now+=5){bool sh=r()%100<3,bu=r()%100<40;uint32_t d=sh?2400:bu?r()%24:24+r()%2376;for(int i=0;i<5;i++)put(d*bpd+(sh?r()%64:rk[r()%rk.size()]));if(now%10==0)put(F);}
  double ops=(now-t0)/0.7; if(e!=200&&e!=40)printf(" | %u s: copies %.3f (old %.3f) KB/op %.2f req/op %.3f blocks/visit %.0f",e,copies/logn,oldcopies/logn,8.192*copies/ops,2*reqs/ops,copies/visits);}
 uint64_t yl=0;for(auto s:young)yl+=live[s];printf(" young %zu live %lu\n",young.size(),yl/S);}

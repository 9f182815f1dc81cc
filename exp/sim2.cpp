#include <bits/stdc++.h>
using namespace std;
map<string,double> o={{"gib",8.1},{"segs",3860},{"young",0.5},{"evac",0.4},{"sep",0},{"T",0.5},{"gc",1},{"uni",0},{"gap",2},{"pw",0.5},{"rec",0},{"inherit",0},{"cache",1024},{"H",2},{"fill",0},{"umin",.25},{"dpw",0},{"G",1}};
constexpr uint32_t S=1024,NONE=~0u;int N,sep,gc,gap,inherit;double T,pw;
vector<uint32_t> own,loc,live;vector<double> closed,born;vector<int> kind,isopen,fr;vector<char> cached;deque<pair<int,double>> young,cq;double now=0;uint64_t WQ,WW,W,C,R,RQ,CW,ncached,cachemax;
struct Cur{int s=-1;uint32_t o=0;double sum=0;}cur[8];
void place(uint32_t b,int st,double birth);vector<uint8_t> cnt;uint32_t BB;double H,G,lastH;double rate(uint32_t b){return b/BB<24||(b>=2400*BB&&b<2400*BB+64)?0:b>=2400*BB?1e4:b%BB*874./BB;}
void evac(int v){isopen[v]=1;int p=-100;int st=gc==0?1:gc==1?2:gc==2?(kind[v]==0?2:3):gc==3?(kind[v]==0?1:2):min(kind[v]+1,3);for(int i=0;i<(int)S;i++){uint32_t b=own[v*S+i];if(b==NONE)continue;if(!cached[b]){if(i-p<=gap+1)R+=i-p;else R++,RQ++;p=i;}C++;own[v*S+i]=NONE;place(b,gc==5?(rate(b)<G?2:3):gc==6?(cnt[b]>G?2:3):gc==7?(cnt[b]>G?2:1):st,born[v]);}live[v]=0;fr.push_back(v);}
void compact(){int v=-1;double bs=-1;for(int s=0;s<N;s++)if(!isopen[s]){double a=1e3+now-(inherit?born[s]:closed[s]);double x=(S-live[s])*(pw==.5?sqrt(a):pw==1?a:pow(a,pw))/(live[s]+1e-9);if(x>bs)bs=x,v=s;}evac(v);}
double unused,ylim,ev;
void place(uint32_t b,int st,double birth){Cur&c=cur[st];static double fill=o["fill"],umin=o["umin"],dpw=o["dpw"];
 if(c.s<0&&st>0&&fill&&fr.size()<30){int v=-1;double bs=0;for(int s=0;s<N;s++)if(!isopen[s]&&kind[s]!=0&&live[s]<S&&(fill==2||live[s]>=umin*S)){double x=(S-live[s])*(dpw?sqrt(now-closed[s]):1.)/(live[s]+1e-9);if(x>bs)bs=x,v=s;}if(v>=0&&live[v]>=umin*S){c.s=v;c.o=0;isopen[v]=1;kind[v]=st;}}
 if(c.s<0){c.s=fr.back();fr.pop_back();c.o=0;c.sum=0;kind[c.s]=st;born[c.s]=birth;closed[c.s]=now;}
 while(own[c.s*S+c.o]!=NONE)c.o++;own[loc[b]=c.s*S+c.o++]=b;if(c.o<S&&own[c.s*S+c.o]!=NONE)WQ++;while(c.o<S&&own[c.s*S+c.o]!=NONE)c.o++;live[c.s]++;c.sum+=birth;CW+=st>0;WW+=st==2;if(c.o==S){isopen[c.s]=0;closed[c.s]=now;born[c.s]=c.sum/S;if(st==0)young.push_back({c.s,now});cq.push_back({c.s,now});c.s=-1;}}
bool cold(uint32_t b){if(loc[b]==NONE)return true;int s=loc[b]/S;if(sep==5)return rate(b)>T;if(sep==6)return cnt[b]<=T;if(sep==7)return cnt[b]<=T&&kind[s]!=0;if(sep==1)return kind[s]!=0;if(sep==2)return now-born[s]>T*unused;if(sep==3)return kind[s]!=0&&now-born[s]>T*unused;return kind[s]>=2||(kind[s]==1&&now-closed[s]>T*unused);}
void wr(uint32_t b,bool c){W++;now++;if(loc[b]!=NONE)cnt[b]+=cnt[b]<15;if(now-lastH>H*loc.size()){lastH=now;for(auto&x:cnt)x/=2;}if(loc[b]!=NONE)own[loc[b]]=NONE,live[loc[b]/S]--;if(!cached[b])cached[b]=1,ncached++;place(b,c,now);
 while(ncached>cachemax){auto[s,t]=cq.front();cq.pop_front();if(!isopen[s]&&closed[s]==t)for(int i=0;i<(int)S;i++)if(uint32_t x=own[s*S+i];x!=NONE&&cached[x])cached[x]=0,ncached--;}
 while(young.size()>ylim){auto[s,t]=young.front();young.pop_front();if(!isopen[s]&&closed[s]==t){if(live[s]<=ev*S)evac(s);else kind[s]=1;}}
 while(fr.size()<6)compact();}
int main(int c,char**v){string l;for(int i=1;i<c;i++){char*e=strchr(v[i],'=');o.at(string(v[i],e))=atof(e+1);l+=v[i]+" "s;}
 N=o["segs"];sep=o["sep"];gc=o["gc"];gap=o["gap"];T=o["T"];pw=o["pw"];inherit=o["inherit"];ev=o["evac"];cachemax=o["cache"]*S;bool uni=o["uni"];int rec=o["rec"];uint32_t B=o["gib"]*262144/2400;own.assign(N*S,NONE);uint32_t nb=2400*B+64;loc.assign(nb+100000,NONE);cached.resize(loc.size());cnt.resize(loc.size());BB=B;H=o["H"];G=o["G"];live.resize(N);closed.resize(N);born.resize(N);kind.resize(N);isopen.assign(N,1);for(int s=N;s--;)fr.push_back(s);
 unused=N*S-nb;ylim=min(unused*o["young"]/S,o["young"]>=1?1e9:1024.);mt19937_64 r(1);vector<uint32_t> p(nb);iota(p.begin(),p.end(),0);shuffle(p.begin(),p.end(),r);for(auto b:p)wr(b,sep>0);
 vector<uint16_t> rk;for(uint32_t k=0;k<B;k++)rk.insert(rk.end(),lround(20000*pow(k+1,-.9)),k);
 double t=0;for(int e:{40,100,300,400}){WQ=WW=W=C=R=RQ=CW=0;for(;t<e;t+=5/105000.){bool sh=r()%100<3,bu=r()%100<40;uint32_t d=sh?2400:bu?r()%24:24+r()%2376,b[5];bool k[5];int n=0;for(int i=0;i<5;i++){b[i]=uni?r()%(2400*B):d*B+(sh?r()%64:rk[r()%rk.size()]);__builtin_prefetch(&loc[b[i]]);}for(int i=0;i<5;i++)n+=k[i]=sep&&cold(b[i]);
  for(int i=0;i<5;i++)if(sh||!count(b,b+i,b[i]))wr(b[i],rec?n>=rec:k[i]);if(nb<loc.size()&&r()%21==0)wr(nb++,sep>0);}
  if(e==100||e==400){char s[99];sprintf(s,"| copy %.3f read %.3f req %.3f wreq %.3f COST %.2f ",1.*C/W,1.*R/W,1.*RQ/W,1.*WQ/W,(C+R+4.*RQ+5.*WQ)/W);l=(e==100?l+string(max<int>(0,52-l.size()),' '):l)+s;}}puts(l.c_str());}

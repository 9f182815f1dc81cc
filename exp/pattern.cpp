// usage: pattern FILE ROUNDS SPEC...; SPEC = fill_ratio:run_blocks:requests_per_round:seq_write_ratio:read_ratio:seq_blocks:mode
// mode 0: a round starts when its blocks are due; 1: only directly behind a log write; 2: only directly before one
#include <fcntl.h>
#include <sys/mman.h>
#include <liburing.h>
#include <unistd.h>
#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <random>
#include <thread>
#include <vector>
using namespace std;
double now(){return chrono::duration<double>(chrono::steady_clock::now().time_since_epoch()).count();}
struct Spec{double fill,run,round,seq,rd,seqblk,mode;};
constexpr uint64_t B=4096,LOGB=40000,OLD0=8*LOGB,OLDB=560000; int fd; double rate=26250; int extra=2;
struct G{vector<double> q,fl;bool busy=0;uint64_t pos=0,fpos=0,spos=0,rpos=0;double next=0,fc=0,sc=0,rc=0;int bg=0;char*buf;} gs[8];
void worker(int t,Spec s,double end,vector<double>*lat){io_uring r;io_uring_queue_init(512,&r,0);mt19937_64 rnd(now()*1e6+t);
 for(int g=2*t;g<2*t+2;g++){gs[g].next=now();gs[g].fc=gs[g].sc=gs[g].rc=0;}
 auto io=[&](int g,int kind,uint64_t blk,int n,bool rd){auto*e=io_uring_get_sqe(&r);if(rd)io_uring_prep_read(e,fd,gs[g].buf+(1<<20),n*B,blk*B);else io_uring_prep_write(e,fd,gs[g].buf,n*B,blk*B);if(!kind)e->rw_flags=RWF_DSYNC;else gs[g].bg++;e->user_data=g*2+kind;};
 auto bg=[&](int g){G&x=gs[g];if(x.bg)return;uint64_t base=OLD0+g*(OLDB/8),sz=OLDB/8-300;
  if(x.fc>=(s.mode?s.run:s.run*s.round)&&s.fill>0){for(int i=0;i<s.round&&x.fc>0;i++){int n=1+geometric_distribution<>(min(0.999,1/s.run))(rnd);x.fpos=(x.fpos+2)%sz;io(g,1,base+x.fpos,n,0);x.fpos+=n;x.fc-=n;}}
  else if(x.sc>=s.seqblk&&x.sc>=x.rc){x.spos=(x.spos+(int)s.seqblk)%sz;io(g,1,base+x.spos,s.seqblk,0);x.sc-=s.seqblk;}
  else if(x.rc>=s.seqblk){x.rpos=(x.rpos+(int)s.seqblk)%sz;io(g,1,base+sz-x.rpos,s.seqblk,1);x.rc-=s.seqblk;}};
 for(;;){double n=now();bool act=0;
  for(int g=2*t;g<2*t+2;g++){G&x=gs[g];
   while(x.next<=n&&x.next<end){x.q.push_back(x.next);x.next+=exponential_distribution<>(rate/2)(rnd);x.fc+=2*s.fill;x.sc+=2*s.seq;x.rc+=2*s.rd;}
   if(!x.busy&&!x.q.empty()){size_t k=min<size_t>(x.q.size(),126);x.fl.assign(x.q.begin(),x.q.begin()+k);x.q.erase(x.q.begin(),x.q.begin()+k);int b=2*k+extra;if(x.pos+b>LOGB)x.pos=0;if(s.mode==2)bg(g);io(g,0,g*LOGB+x.pos,b,0);x.pos+=b;x.busy=1;if(s.mode==1)bg(g);}
   if(s.mode==0&&n<end)bg(g); act|=x.busy||x.bg;}
  if(!act&&n>end)break; io_uring_submit(&r);io_uring_cqe*c;__kernel_timespec ts{0,30000};io_uring_wait_cqe_timeout(&r,&c,&ts);
  while(!io_uring_peek_cqe(&r,&c)){if(c->res<0)abort();G&x=gs[c->user_data/2];if(c->user_data&1)x.bg--;else{x.busy=0;n=now();for(double a:x.fl)lat->push_back(n-a);}io_uring_cqe_seen(&r,c);}}
 for(int g=2*t;g<2*t+2;g++)if(gs[g].fc+gs[g].sc+gs[g].rc>600)putchar('!'); io_uring_queue_exit(&r);}
int main(int c,char**v){bool fresh=access(v[1],F_OK);fd=open(v[1],O_RDWR|O_CREAT|O_DIRECT,0644);mt19937_64 rnd(1);if(getenv("RATE"))rate=atof(getenv("RATE"));
 for(auto&g:gs){g.buf=(char*)aligned_alloc(2<<20,2<<20);madvise(g.buf,2<<20,MADV_HUGEPAGE);for(int i=0;i<1<<18;i++)((uint64_t*)g.buf)[i]=rnd();}
 if(fresh){for(uint64_t b=0;b<OLD0+OLDB+512;b+=512)pwrite(fd,gs[0].buf,2<<20,b*B);fsync(fd);}
 vector<vector<double>> p50(c),p99(c);
 for(int k=0;k<atoi(v[2]);k++)for(int i=3;i<c;i++){Spec s;sscanf(v[i],"%lf:%lf:%lf:%lf:%lf:%lf:%lf",&s.fill,&s.run,&s.round,&s.seq,&s.rd,&s.seqblk,&s.mode);vector<double> l[4];vector<thread> th;double end=now()+0.3;for(int t=0;t<4;t++)th.emplace_back(worker,t,s,end,&l[t]);for(auto&t:th)t.join();
  for(int t=1;t<4;t++)l[0].insert(l[0].end(),l[t].begin(),l[t].end());sort(l[0].begin(),l[0].end());p50[i].push_back(l[0][l[0].size()/2]);p99[i].push_back(l[0][l[0].size()*99/100]);}
 puts("");for(int i=3;i<c;i++){sort(p50[i].begin(),p50[i].end());sort(p99[i].begin(),p99[i].end());size_t n=p50[i].size();printf("%-32s p50 %4.0f (%4.0f-%4.0f) p99 %5.0f (%5.0f-%5.0f)\n",v[i],1e6*p50[i][n/2],1e6*p50[i][n/4],1e6*p50[i][3*n/4],1e6*p99[i][n/2],1e6*p99[i][n/4],1e6*p99[i][3*n/4]);}}

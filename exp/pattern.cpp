#include <fcntl.h>
#include <liburing.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>
#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <map>
#include <random>
#include <string>
#include <thread>
#include <vector>
using namespace std;
map<string,double> o={{"logs",3},{"ring",2048},{"cold",150},{"coldkb",128},{"coldsync",0},{"read",80},{"readkb",128},{"mode",0},{"s",6},{"rate",21000},{"gap",0},{"size",16384},{"hog",0},{"live",0},{"fill",0},{"fillb",24}};
auto t0=chrono::steady_clock::now();
double now(){return chrono::duration<double>(chrono::steady_clock::now()-t0).count();}
void until(double t){double d=t-now(); if(d>0) this_thread::sleep_for(chrono::duration<double>(d));}
char* buf(){char*p=(char*)aligned_alloc(2<<20,2<<20);madvise(p,2<<20,MADV_HUGEPAGE);mt19937_64 r(random_device{}());for(int i=0;i<(2<<20)/8;i++)((uint64_t*)p)[i]=r();return p;}
int main(int c,char**v){for(int i=1;i<c;i++){char*e=strchr(v[i],'=');o.at(string(v[i],e))=atof(e+1);printf("%s ",v[i]);}
 prctl(PR_SET_TIMERSLACK,1000);
 int L=o["logs"],mode=o["mode"];double S=o["s"],rate=o["rate"],gap=o["gap"]*1e-6;size_t ring=size_t(o["ring"])<<20,size=size_t(o["size"])<<20;
 vector<vector<float>> lat(2*L);vector<thread> th;t0=chrono::steady_clock::now()+200ms;
 for(int h=0;h<o["hog"];h++)th.emplace_back([&,h]{mt19937 r(h);exponential_distribution<double> e(1/100e-6);while(now()<S){double t=now()+e(r);while(now()<t);until(now()+2.5*e(r));}});
 for(int t=0;t<2;t++){int fd=open(("/work/exp/f"+to_string(t)).c_str(),O_RDWR|O_DIRECT);
  for(int l=0;l<L;l++)th.emplace_back([&,t,l,fd]{char*b=buf();mt19937_64 r(l);exponential_distribution<double> e(rate/L);io_uring u;io_uring_queue_init(8,&u,IORING_SETUP_SINGLE_ISSUER|IORING_SETUP_DEFER_TASKRUN);
   size_t part=ring/L/4096*4096,pos=0;double next=e(r),last=0;vector<double> a;
   while(next<S&&now()<S+2){until(max(next,last+gap));a.clear();double n=last=now();while(next<=n&&a.size()<51){a.push_back(next);next+=e(r);}
    size_t len=(a.size()*5+1)*4096;if(pos+len>part)pos=0;size_t off=l*part+pos;pos+=len;
    if(mode>=4){size_t cnt[3]={};for(size_t i=0;i<a.size();i++)cnt[(size_t)(a[i]*1e9)%3]++;int k=0;for(int g=0;g<3;g++)if(cnt[g]){size_t n=(cnt[g]*5+1)*4096;auto*s=io_uring_get_sqe(&u);io_uring_prep_write(s,fd,b,n,(off/3/4096*4096+g*(part/3/4096*4096)));if(mode==5)s->rw_flags=RWF_DSYNC;k++;}
     io_uring_submit_and_wait(&u,k);while(k--){io_uring_cqe*q;io_uring_wait_cqe(&u,&q);if(q->res<0)abort();io_uring_cqe_seen(&u,q);}if(mode==4)fdatasync(fd);}
    else if(mode==0){iovec i{b,len};if(pwritev2(fd,&i,1,off,RWF_DSYNC)<0)abort();}
    else{auto*s=io_uring_get_sqe(&u);io_uring_prep_write(s,fd,b,len,off);int k=1;if(mode==1)s->rw_flags=RWF_DSYNC;else if(mode==2){s->flags|=IOSQE_IO_LINK;io_uring_prep_fsync(io_uring_get_sqe(&u),fd,IORING_FSYNC_DATASYNC);k=2;}
     io_uring_submit_and_wait(&u,k);while(k--){io_uring_cqe*q;io_uring_wait_cqe(&u,&q);if(q->res<0)abort();io_uring_cqe_seen(&u,q);}}
    n=now();for(double x:a)lat[t*L+l].push_back((n-x)*1e3);}});
  if(o["fill"]>0){double mb=o["fill"]*1e6,lv=o["live"];int fb=o["fillb"];th.emplace_back([&,fd,mb,lv,fb]{char*b=buf();io_uring u;io_uring_queue_init(128,&u,IORING_SETUP_SINGLE_ISSUER|IORING_SETUP_DEFER_TASKRUN);mt19937 r(fd);geometric_distribution<int> run(lv),skip(1-lv);size_t pos=ring;for(double n=0;n<S&&now()<S;){until(n);int k=0,c=0;while(c<fb){int x=1+run(r);if(pos+x*4096>size)pos=ring;io_uring_prep_write(io_uring_get_sqe(&u),fd,b+c*4096,x*4096,pos);pos+=(x+1+skip(r))*4096;c+=x;k++;}n+=c*4096/mb;io_uring_submit_and_wait(&u,k);while(k--){io_uring_cqe*q;io_uring_wait_cqe(&u,&q);if(q->res<0)abort();io_uring_cqe_seen(&u,q);}}});}
  for(int w=0;w<2;w++){double mb=o[w?"cold":"read"]*1e6;size_t len=o[w?"coldkb":"readkb"]*1024;int cs=o["coldsync"];if(mb>0)th.emplace_back([&,fd,w,mb,len,cs,t]{char*b=buf();size_t base=min(ring,size-(size_t(14)<<30)>size?ring:max<size_t>(size-(size_t(14)<<30),min(ring,size/2))),pos=w?base:(base+size)/2;for(double n=(t*2+w)*len/mb/4;n<S&&now()<S;n+=len/mb){until(n);if(pos+len>size)pos=base;iovec i{b,len};if((w?pwritev2(fd,&i,1,pos,cs?RWF_DSYNC:0):preadv(fd,&i,1,pos))<0)abort();pos+=len;}});}}
 for(auto&t:th)t.join();vector<float> all;for(int l=0;l<L;l++)for(size_t i=0;i<min(lat[l].size(),lat[L+l].size());i++)all.push_back(max(lat[l][i],lat[L+l][i]));
 if(S>=20){size_t n=rate/L*10;printf("[");for(size_t i=0;i+n<=lat[0].size()+n/10;i+=n){vector<float> p(all.begin()+i,all.begin()+min(i+n,lat[0].size()));sort(p.begin(),p.end());printf("%.1f ",p[p.size()*.99]);}printf("] ");}
 sort(all.begin(),all.end());printf(": n/s=%.0f p50=%.2f p99=%.2f p99.9=%.2f\n",all.size()/S,all[all.size()/2],all[all.size()*.99],all[all.size()*.999]);}

#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <time.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/mman.h>
static unsigned own[64]; volatile unsigned*shim_knobs=own;
#define mode shim_knobs[0]
#define pause_us shim_knobs[1]
#define fill shim_knobs[2]
static int clean=-1; static __thread int kind; static __thread long last_length,last_offset; static __thread int last_fd=-1;
static int get(const char*n){char*v=getenv(n);return v?atoi(v):0;}
__attribute__((constructor)) static void init(void){mode=get("S_MODE");pause_us=get("S_PAUSE");fill=get("S_FILL");if(getenv("S_FILE"))shim_knobs=mmap(0,4096,PROT_READ,MAP_SHARED,open(getenv("S_FILE"),O_RDONLY|O_CLOEXEC),0);clean=open("/",O_RDONLY|O_CLOEXEC);}
static __thread int background;
static void hold(void){if(!background){char n[17]={0};prctl(PR_GET_NAME,n);background=!strcmp(n,"checkpoint")||!strcmp(n,"compaction")||!strcmp(n,"cleaner")?1:2;} while(background==1&&shim_knobs[7])usleep(30000);}
int unlink(const char*p){hold();if(shim_knobs[6])open(p,O_RDONLY);return syscall(SYS_unlink,p);}
int rename(const char*a,const char*p){hold();if(shim_knobs[6])open(p,O_RDONLY);return syscall(SYS_rename,a,p);}
ssize_t pwrite64(int fd,const void*b,size_t n,off_t o){hold();last_fd=fd;last_length=n;last_offset=o;return syscall(SYS_pwrite64,fd,b,n,o);}
int fdatasync(int fd){
  if(!kind){char n[17]={0};prctl(PR_GET_NAME,n);kind=!strncmp(n,"xalog",5)||!strcmp(n,"log-writer")||!strncmp(n,"roofline",8)||!strncmp(n,"load",4)||!strcmp(n,"requests")?1:!strcmp(n,"log-allocator")?2:3; prctl(PR_SET_TIMERSLACK,1000);}
  if(kind==1&&mode&&fd==last_fd){
    if(pause_us){sync_file_range(fd,0,0,SYNC_FILE_RANGE_WRITE);struct timespec t={0,pause_us*1000};nanosleep(&t,0);}
    if(mode==2)return syscall(SYS_fdatasync,fd);
    if(sync_file_range(fd,0,0,7))return -1;
    return syscall(SYS_fdatasync,clean);
  }
  if(kind==2&&fill&&fd==last_fd&&last_length==65536&&(last_offset+65536)%(4<<20))return sync_file_range(fd,0,0,SYNC_FILE_RANGE_WRITE);
  return syscall(SYS_fdatasync,fd);
}
#include <sys/epoll.h>
static long now(void){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1000000+t.tv_nsec/1000;}
static __thread int role;
int epoll_wait(int e,struct epoll_event*v,int n,int t){
  if(!role){char s[17]={0};prctl(PR_GET_NAME,s);role=!strncmp(s,"load",4)?2:1;}
  if(t&&(shim_knobs[8]&role)){long end=now()+500;do{int r=syscall(SYS_epoll_wait,e,v,n,0);if(r)return r;}while(now()<end);}
  return syscall(SYS_epoll_wait,e,v,n,t);
}

// Usage: slow_sync DELAY_FILE COMMAND...
// Executes COMMAND in this process, and delays each of its fsync and fdatasync calls by the milliseconds in DELAY_FILE.
#define _GNU_SOURCE
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static int listener;
static const char *delay_path;

static void *delay_sync(void *notification_id) {
  int delay_ms = 0;
  FILE *file = fopen(delay_path, "r");
  if (file != NULL) {
    if (fscanf(file, "%d", &delay_ms) == 1) usleep(delay_ms * 1000);
    fclose(file);
  }
  struct seccomp_notif_resp response = {.id = (uintptr_t)notification_id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
  ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
  return NULL;
}

static void serve_notifications(pid_t command_pid) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  while (getppid() == command_pid) {
    struct seccomp_notif notification = {0};
    pthread_t thread;
    if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &notification) != 0) continue;
    if (pthread_create(&thread, NULL, delay_sync, (void *)(uintptr_t)notification.id) == 0) pthread_detach(thread);
  }
}

int main(int argc, char **argv) {
  struct sock_filter filter[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_fsync, 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_fdatasync, 1, 0),
      BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
      BPF_STMT(BPF_RET, SECCOMP_RET_USER_NOTIF),
  };
  struct sock_fprog program = {sizeof filter / sizeof filter[0], filter};
  if (argc < 3) return 2;
  delay_path = argv[1];
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program);
  if (listener < 0) {
    perror("seccomp");
    return 2;
  }
  pid_t command_pid = getpid();
  if (fork() == 0) {
    serve_notifications(command_pid);
    return 0;
  }
  close(listener);
  execvp(argv[2], argv + 2);
  perror(argv[2]);
  return 2;
}

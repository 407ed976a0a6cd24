// Package s3test runs a real S3 server, SeaweedFS, for tests.
package s3test

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	bucket         = "phasordb"
	accessKey      = "test-access-key"
	secretKey      = "test-secret-key"
	startupTimeout = time.Minute
)

// StartServer starts a server on loopback that stops when the test ends, and
// returns the object store URL of its empty bucket. It sets the credentials in
// the environment, so the test cannot be parallel. It skips the test if the
// program weed is not on PATH.
func StartServer(t testing.TB) string {
	t.Helper()
	program, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("SeaweedFS (weed) is not on PATH")
	}
	t.Setenv("AWS_ACCESS_KEY_ID", accessKey) // The server also takes its identity from these.
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretKey)
	t.Setenv("AWS_SESSION_TOKEN", "")

	directory := t.TempDir()
	arguments := []string{
		"-logtostderr", "server", "-dir", directory, "-ip", "127.0.0.1", "-ip.bind", "127.0.0.1", "-s3.ip.bind", "127.0.0.1",
		"-master.telemetry=false", "-master.volumeSizeLimitMB=1024", "-volume.max=64", "-volume.minFreeSpace=0",
		"-master.raftHashicorp", "-master.electionTimeout=1s",
		"-filer", "-filer.localSocket=filer.sock", "-s3", "-s3.localSocket=s3.sock", "-s3.port.iceberg=0",
	}
	portFlags := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	ports := findFreePorts(t, len(portFlags))
	for index, name := range portFlags {
		arguments = append(arguments, fmt.Sprintf("-%s=%d", name, ports[index]))
	}
	logPath := filepath.Join(directory, "server.log")
	logFile, err := os.Create(logPath)
	if err != nil {
		t.Fatal(err)
	}
	defer logFile.Close()
	command := exec.Command(program, arguments...)
	command.Dir, command.Stdout, command.Stderr = directory, logFile, logFile
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait() // Reports the signal.
		for index, name := range portFlags {
			if role, isGRPC := strings.CutSuffix(name, ".port.grpc"); isGRPC { // These paths are not configurable.
				_ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", role, ports[index]))
			}
		}
	})

	address := fmt.Sprintf("127.0.0.1:%d", ports[0])
	if err := waitUntilWritable(t.Context(), address); err != nil {
		output, _ := os.ReadFile(logPath)
		t.Fatalf("SeaweedFS at %s is not ready after %v: %v\n%s", address, startupTimeout, err, output)
	}
	return fmt.Sprintf("s3://%s/store?endpoint=http://%s&region=us-east-1", bucket, address)
}

func findFreePorts(t testing.TB, count int) []int {
	var ports []int
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		ports = append(ports, listener.Addr().(*net.TCPAddr).Port)
	}
	return ports
}

// waitUntilWritable creates the bucket, and writes outside the store's prefix.
// It writes twice, because a new server delays its second write by about 15 s.
func waitUntilWritable(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, startupTimeout)
	defer cancel()
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: "us-east-1", MaxRetries: 1})
	if err != nil {
		return err
	}
	for {
		err := client.MakeBucket(ctx, bucket, minio.MakeBucketOptions{})
		if strings.HasPrefix(minio.ToErrorResponse(err).Code, "BucketAlready") {
			err = nil
		}
		for count := 0; count < 2 && err == nil; count++ {
			_, err = client.PutObject(ctx, bucket, "store-is-ready", strings.NewReader("1"), 1, minio.PutObjectOptions{})
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

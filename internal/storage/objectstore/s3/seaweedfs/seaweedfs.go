// Package seaweedfs runs a real S3 server on loopback, for tests and benchmarks.
package seaweedfs

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/phasordb/phasordb/internal/platform/portblock"
)

const (
	// Bucket is the name of the only bucket.
	Bucket         = "phasordb"
	accessKey      = "test-access-key"
	secretKey      = "test-secret-key"
	startupTimeout = time.Minute
)

var portFlags = []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}

// Environment holds the variables with the credentials. The server also takes its identity from them.
var Environment = map[string]string{
	"AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey, "AWS_SESSION_TOKEN": "",
}

// FormatURL returns the object store URL of the Server at address, or behind a proxy there.
func FormatURL(address string) string {
	return fmt.Sprintf("s3://%s/store?endpoint=http://%s&region=us-east-1", Bucket, address)
}

// Server is a SeaweedFS process with one bucket.
type Server struct {
	Address     string
	command     *exec.Cmd
	client      *minio.Client
	socketPaths []string
	reservation io.Closer
}

// Start returns a Server that accepts writes, with its data in directory. The error
// wraps exec.ErrNotFound if the program weed is not on PATH. ctx bounds only the start.
func Start(ctx context.Context, directory string) (_ *Server, err error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	arguments := []string{
		"-logtostderr", "server", "-dir", directory, "-ip", "127.0.0.1", "-ip.bind", "127.0.0.1", "-s3.ip.bind", "127.0.0.1",
		"-master.telemetry=false", "-master.volumeSizeLimitMB=1024", "-volume.max=64", "-volume.minFreeSpace=0",
		"-master.raftHashicorp", "-master.electionTimeout=1s",
		"-filer", "-filer.localSocket=filer.sock", "-s3", "-s3.localSocket=s3.sock", "-s3.port.iceberg=0",
	}
	block, reservation, err := reservePorts()
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			reservation.Close()
		}
	}()
	server := &Server{Address: portblock.FormatAddress(block.GetPort(0)), socketPaths: listSocketPaths(block), reservation: reservation}
	for index, name := range portFlags {
		arguments = append(arguments, fmt.Sprintf("-%s=%d", name, block.GetPort(index)))
	}
	logPath := filepath.Join(directory, "server.log")
	logFile, err := os.Create(logPath)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command("weed", arguments...)
	command.Dir, command.Stdout, command.Stderr = directory, logFile, logFile
	for name, value := range Environment {
		command.Env = append(command.Environ(), name+"="+value)
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start SeaweedFS: %w", err)
	}
	server.command = command
	if err := server.waitUntilWritable(ctx); err != nil {
		server.Close()
		output, _ := os.ReadFile(logPath)
		return nil, fmt.Errorf("SeaweedFS at %s is not ready after %v: %w\n%s", server.Address, startupTimeout, err, output)
	}
	return server, nil
}

// Close kills the server.
func (s *Server) Close() {
	_ = s.command.Process.Kill()
	_ = s.command.Wait() // Reports the signal.
	for _, path := range s.socketPaths {
		_ = os.Remove(path)
	}
	s.reservation.Close()
}

// SumObjectSizes returns the total size of the objects of the store.
func (s *Server) SumObjectSizes(ctx context.Context) (totalBytes int64, err error) {
	for object := range s.client.ListObjectsIter(ctx, Bucket, minio.ListObjectsOptions{Prefix: "store/", Recursive: true}) {
		if object.Err != nil {
			return 0, fmt.Errorf("list bucket %s: %w", Bucket, object.Err)
		}
		totalBytes += object.Size
	}
	return totalBytes, nil
}

// listSocketPaths returns the Unix sockets of a server with the ports of block. They are not configurable.
func listSocketPaths(block portblock.Block) (paths []string) {
	for index, name := range portFlags {
		if role, isGRPC := strings.CutSuffix(name, ".port.grpc"); isGRPC {
			paths = append(paths, fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", role, block.GetPort(index)))
		}
	}
	return paths
}

// reservePorts skips a block whose sockets exist, because a server in another network namespace may have its ports.
func reservePorts() (portblock.Block, io.Closer, error) {
	exists := func(path string) bool {
		_, err := os.Lstat(path)
		return err == nil
	}
	for {
		block, reservation, err := portblock.ReserveFree()
		if err != nil || !slices.ContainsFunc(listSocketPaths(block), exists) {
			return block, reservation, err
		}
		defer reservation.Close() // Until then, ReserveFree returns other blocks.
	}
}

// waitUntilWritable creates the bucket, and writes outside the store's prefix.
// It writes twice, because a new server delays its second write by about 15 s.
func (s *Server) waitUntilWritable(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startupTimeout)
	defer cancel()
	client, err := minio.New(s.Address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: "us-east-1", MaxRetries: 1})
	if err != nil {
		return err
	}
	s.client = client
	for {
		err := client.MakeBucket(ctx, Bucket, minio.MakeBucketOptions{})
		if strings.HasPrefix(minio.ToErrorResponse(err).Code, "BucketAlready") {
			err = nil
		}
		for count := 0; count < 2 && err == nil; count++ {
			_, err = client.PutObject(ctx, Bucket, "store-is-ready", strings.NewReader("1"), 1, minio.PutObjectOptions{})
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

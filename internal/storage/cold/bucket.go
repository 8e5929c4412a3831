package cold

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"meridian.example/meridian/internal/storage/vfs"
)

// Bucket stores objects under slash-separated keys. Nothing that it returns is trusted.
// Its methods are safe for concurrent use, also by several replicas.
type Bucket interface {
	// Open fails with fs.ErrNotExist if the bucket is reachable and lacks key.
	Open(ctx context.Context, key string) (io.ReadCloser, error)
	// Put atomically and durably creates or replaces an object.
	Put(ctx context.Context, key string, data []byte) error
	// List returns the last elements of the keys directly below directory.
	List(ctx context.Context, directory string) ([]string, error)
}

// OpenBucket does no I/O. location is a directory, or http[s]://HOST/BUCKET[/PREFIX]. credentialsFile has
// the format of ~/.aws/credentials; without it, requests are anonymous.
func OpenBucket(location, credentialsFile string) (Bucket, error) {
	if !strings.Contains(location, "://") {
		return DirectoryBucket(location), nil
	}
	target, err := url.Parse(location)
	if err != nil || target.Scheme != "http" && target.Scheme != "https" || target.User != nil || target.RawQuery != "" || strings.Trim(target.Path, "/") == "" {
		return nil, errors.New("the archive's URL must be https://HOST/BUCKET or https://HOST/BUCKET/PREFIX, or the same with http, and have no user name or query")
	}
	options := &minio.Options{Secure: target.Scheme == "https", BucketLookup: minio.BucketLookupPath, MaxRetries: 1}
	if credentialsFile != "" {
		options.Creds = credentials.NewFileAWSCredentials(credentialsFile, "default")
	}
	client, err := minio.New(target.Host, options)
	name, prefix, _ := strings.Cut(strings.Trim(target.Path, "/"), "/")
	return s3Bucket{client, name, prefix}, err
}

// DirectoryBucket is the path of a directory that is a Bucket. It is never created, so a missing one counts as unreachable.
type DirectoryBucket string

// explainAbsence keeps fs.ErrNotExist only if the directory itself exists.
func (b DirectoryBucket) explainAbsence(err error) error {
	if _, rootErr := os.Stat(string(b)); errors.Is(err, fs.ErrNotExist) && rootErr != nil {
		return fmt.Errorf("the archive's directory is unreachable: %s", rootErr.Error())
	}
	return err
}

// Open reads from the device, so that reading an object back tests more than the page cache.
func (b DirectoryBucket) Open(_ context.Context, key string) (io.ReadCloser, error) {
	directory, err := vfs.OpenReadOnly(filepath.Join(string(b), path.Dir(key)))
	if err != nil {
		return nil, b.explainAbsence(err)
	}
	file, err := directory.Open(path.Base(key))
	if err != nil {
		return nil, err
	}
	if err := file.DiscardCache(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, 0, 1<<62), file}, nil
}

// Put implements Bucket.
func (b DirectoryBucket) Put(_ context.Context, key string, data []byte) error {
	directory := filepath.Join(string(b), path.Dir(key))
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return b.explainAbsence(err)
	}
	root, err := os.Open(string(b))
	if err != nil {
		return err
	}
	return errors.Join(root.Sync(), root.Close(), vfs.WriteFileAtomically(filepath.Join(directory, path.Base(key)), data, 0o600))
}

// List implements Bucket.
func (b DirectoryBucket) List(_ context.Context, directory string) (names []string, _ error) {
	entries, err := os.ReadDir(filepath.Join(string(b), directory))
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, vfs.IgnoreNotExist(b.explainAbsence(err))
}

type s3Bucket struct {
	client       *minio.Client
	name, prefix string
}

func (b s3Bucket) Open(ctx context.Context, key string) (io.ReadCloser, error) {
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, path.Join(b.prefix, key), minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, fs.ErrNotExist
	}
	return body, err
}

func (b s3Bucket) Put(ctx context.Context, key string, data []byte) error {
	_, err := b.client.PutObject(ctx, b.name, path.Join(b.prefix, key), bytes.NewReader(data), int64(len(data)), minio.PutObjectOptions{DisableMultipart: true})
	return err
}

func (b s3Bucket) List(ctx context.Context, directory string) (names []string, _ error) {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: path.Join(b.prefix, directory) + "/"}) {
		if object.Err != nil {
			return nil, object.Err
		}
		names = append(names, path.Base(object.Key))
	}
	return names, ctx.Err()
}

package gate

import "meridian.example/meridian/internal/storage/vfs"

// WrapFS returns a directory whose operations, and those of its files and subdirectories,
// wait for the gate. A sync can outlast the open interval, so it also waits afterwards.
func WrapFS(inner vfs.FS) vfs.FS { return directory{inner} }

type directory struct{ vfs.FS }

type file struct{ vfs.File }

func wrapFile(inner vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return file{inner}, nil
}

func (d directory) Sub(name string) (vfs.FS, error) {
	Wait()
	inner, err := d.FS.Sub(name)
	if err != nil {
		return nil, err
	}
	return directory{inner}, nil
}

func (d directory) Open(name string) (vfs.File, error) {
	Wait()
	return wrapFile(d.FS.Open(name))
}

func (d directory) OpenOrCreate(name string) (vfs.File, error) {
	Wait()
	return wrapFile(d.FS.OpenOrCreate(name))
}

func (d directory) Remove(name string) error {
	Wait()
	return d.FS.Remove(name)
}

func (d directory) Rename(oldName, newName string) error {
	Wait()
	return d.FS.Rename(oldName, newName)
}

func (d directory) List() ([]string, error) {
	Wait()
	return d.FS.List()
}

func (d directory) Sync() error {
	Wait()
	defer Wait()
	return d.FS.Sync()
}

func (f file) ReadAt(buffer []byte, offset int64) (int, error) {
	Wait()
	return f.File.ReadAt(buffer, offset)
}

func (f file) WriteAt(data []byte, offset int64) (int, error) {
	Wait()
	return f.File.WriteAt(data, offset)
}

func (f file) Truncate(size int64) error {
	Wait()
	return f.File.Truncate(size)
}

func (f file) Sync() error {
	Wait()
	defer Wait()
	return f.File.Sync()
}

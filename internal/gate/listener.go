package gate

import "net"

// WrapListener returns a listener whose connections wait for the gate after each read and
// before each write. TLS belongs on top of it, so that handshakes wait too.
func WrapListener(inner net.Listener) net.Listener { return listener{inner} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	Wait()
	return connection{accepted}, nil
}

type connection struct{ net.Conn }

func (c connection) Read(buffer []byte) (int, error) {
	defer Wait()
	return c.Conn.Read(buffer)
}

func (c connection) Write(data []byte) (int, error) {
	Wait()
	return c.Conn.Write(data)
}

// CloseWrite lets net/http deliver a response to a request whose body it has not read.
func (c connection) CloseWrite() error {
	if closer, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return closer.CloseWrite()
	}
	return nil
}

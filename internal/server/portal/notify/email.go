package notify

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"mime"
	"mime/quotedprintable"
	"net"
	"net/mail"
	"net/smtp"
	"slices"
	"strings"
	"time"
)

// implicitTLSPort is the port on which TLS precedes SMTP (RFC 8314).
const implicitTLSPort = "465"

var errUnconfirmed = errors.New("the message was sent, but not confirmed in time")

// EmailConfig has the fields of config.Email.
type EmailConfig struct {
	Server, User, Password, From, Domain string
	Addresses                            map[string]string
}

// findAddress returns the bare address of an account, or "" if it has none.
func (e EmailConfig) findAddress(user string) string {
	for name, text := range e.Addresses {
		if address, err := mail.ParseAddress(text); err == nil && strings.EqualFold(name, user) {
			return address.Address
		}
	}
	text := user[strings.LastIndexByte(user, '\\')+1:] + "@" + e.Domain
	if address, err := mail.ParseAddress(text); err != nil || address.Address != text {
		return ""
	}
	return text
}

// formatMessage encodes everything that a user has chosen, so that it can neither add a header nor end the body.
func formatMessage(from *mail.Address, message Message) []byte {
	var encoded bytes.Buffer
	_, domain, _ := strings.Cut(from.Address, "@")
	for _, field := range [][2]string{
		{"From", from.String()}, {"To", (&mail.Address{Address: message.Email}).String()},
		{"Subject", encodeSubject(message.Subject)}, {"Date", time.Now().Format(time.RFC1123Z)},
		{"Message-ID", "<" + message.getID() + "@" + domain + ">"}, {"Auto-Submitted", "auto-generated"},
		{"MIME-Version", "1.0"}, {"Content-Type", "text/plain; charset=utf-8"}, {"Content-Transfer-Encoding", "quoted-printable"},
	} {
		encoded.WriteString(field[0] + ": " + field[1] + "\r\n")
	}
	encoded.WriteString("\r\n")
	body := quotedprintable.NewWriter(&encoded)
	_, _ = body.Write([]byte(message.Text + "\n")) // A bytes.Buffer does not fail.
	_ = body.Close()
	return encoded.Bytes()
}

// encodeSubject folds the line between encoded words. No file name has the "?" that would begin one.
func encodeSubject(subject string) string {
	return strings.ReplaceAll(mime.BEncoding.Encode("utf-8", subject), "?= =?", "?=\r\n =?")
}

// sendMessage requires TLS unless the server is on this machine. A user without an address needs no message.
func (e EmailConfig) sendMessage(ctx context.Context, message Message) error {
	from, err := mail.ParseAddress(e.From)
	if err != nil || message.Email == "" {
		return err
	}
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", e.Server)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	client, err := e.startSession(connection)
	if err == nil {
		err = client.Mail(from.Address)
	}
	if err == nil {
		err = client.Rcpt(message.Email)
	}
	if err != nil {
		return fmt.Errorf("mail server %s: %w", e.Server, err)
	}
	body, err := client.Data()
	if err == nil {
		_, _ = body.Write(formatMessage(from, message)) // Close returns the error.
		if err = body.Close(); err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
			err = errUnconfirmed
		}
	}
	if err != nil {
		return fmt.Errorf("mail server %s: %w", e.Server, err)
	}
	_ = client.Quit() // The server has accepted the message.
	return nil
}

func (e EmailConfig) startSession(connection net.Conn) (*smtp.Client, error) {
	host, port, _ := net.SplitHostPort(e.Server)
	tlsConfig := &tls.Config{ServerName: host}
	if port == implicitTLSPort {
		connection = tls.Client(connection, tlsConfig)
	}
	client, err := smtp.NewClient(connection, host)
	if isLocal := host == "localhost" || net.ParseIP(host).IsLoopback(); err == nil && port != implicitTLSPort && !isLocal {
		err = client.StartTLS(tlsConfig)
	}
	if err == nil && e.User != "" {
		authentication := smtp.PlainAuth("", e.User, e.Password, host)
		if _, mechanisms := client.Extension("AUTH"); !slices.Contains(strings.Fields(strings.ToUpper(mechanisms)), "PLAIN") {
			authentication = &loginAuth{responses: []string{e.User, e.Password}}
		}
		err = client.Auth(authentication)
	}
	return client, err
}

// loginAuth is the mechanism LOGIN, which Exchange offers instead of PLAIN. It answers the server's prompts in order.
type loginAuth struct{ responses []string }

func (*loginAuth) Start(*smtp.ServerInfo) (mechanism string, initialResponse []byte, _ error) {
	return "LOGIN", nil, nil
}

func (a *loginAuth) Next(prompt []byte, isResponseExpected bool) ([]byte, error) {
	if !isResponseExpected {
		return nil, nil
	} else if len(a.responses) == 0 {
		return nil, fmt.Errorf("AUTH LOGIN sent the prompt %q, expected none after the password", prompt)
	}
	response := a.responses[0]
	a.responses = a.responses[1:]
	return []byte(response), nil
}

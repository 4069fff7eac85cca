package io.arimadb.cli.server;

import com.google.common.net.InetAddresses;
import io.arimadb.rpc.TlsFiles;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Creates a cluster's certificates. The authority's key is discarded, so nobody can issue further certificates. */
public final class Certificates {
    private static final X500Name AUTHORITY_NAME = new X500Name("CN=arimadb certificate authority");
    private static final Duration CLOCK_SKEW = Duration.ofDays(1);

    private final KeyPair authorityKeys;
    private final Duration validity;

    private Certificates(Duration validity) throws GeneralSecurityException {
        this.authorityKeys = generateKeys();
        this.validity = validity;
    }

    public static void createFiles(TlsFiles files, List<String> hosts, Duration validity)
            throws IOException, GeneralSecurityException, OperatorCreationException {
        Certificates authority = new Certificates(validity);
        KeyPair nodeKeys = generateKeys();
        Map<Path, String> contents = Map.of(
                files.getCaCertificate(), authority.createAuthorityCertificate(),
                files.getNodeCertificate(), authority.createNodeCertificate(nodeKeys.getPublic(), hosts),
                files.getNodeKey(),
                        encodePem("PRIVATE KEY", nodeKeys.getPrivate().getEncoded()));
        for (Path file : contents.keySet()) {
            if (Files.exists(file)) {
                throw new FileAlreadyExistsException(file.toString());
            }
        }
        for (Map.Entry<Path, String> entry : contents.entrySet()) {
            PrivateFiles.write(entry.getKey(), entry.getValue());
        }
    }

    private String createAuthorityCertificate()
            throws IOException, GeneralSecurityException, OperatorCreationException {
        return signCertificate(createBuilder(AUTHORITY_NAME, authorityKeys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
    }

    private String createNodeCertificate(PublicKey key, List<String> hosts)
            throws IOException, GeneralSecurityException, OperatorCreationException {
        GeneralName[] names = Stream.concat(Stream.of(TlsFiles.NODE_NAME), hosts.stream())
                .map(Certificates::toAlternativeName)
                .toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        return signCertificate(createBuilder(new X500Name("CN=" + TlsFiles.NODE_NAME), key)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names)));
    }

    private X509v3CertificateBuilder createBuilder(X500Name subject, PublicKey key)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        BigInteger serialNumber = new BigInteger(128, new SecureRandom());
        JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        AUTHORITY_NAME,
                        serialNumber,
                        Date.from(now.minus(CLOCK_SKEW)),
                        Date.from(now.plus(validity)),
                        subject,
                        key)
                .addExtension(Extension.subjectKeyIdentifier, false, extensions.createSubjectKeyIdentifier(key))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        extensions.createAuthorityKeyIdentifier(authorityKeys.getPublic()));
    }

    private String signCertificate(X509v3CertificateBuilder builder) throws IOException, OperatorCreationException {
        ContentSigner signer = new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKeys.getPrivate());
        return encodePem("CERTIFICATE", builder.build(signer).getEncoded());
    }

    private static GeneralName toAlternativeName(String host) {
        return new GeneralName(InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        return generator.generateKeyPair();
    }

    private static String encodePem(String type, byte[] content) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, content));
        }
        return text.toString();
    }
}
